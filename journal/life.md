# A volunteer's week, in virtual time
