package certify

const WritersTime = writersTime
