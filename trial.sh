echo >>../n; case $(wc -l <../n) in
1) timeout -s INT 45 unshare --net ./lanternlab run t.toml --cores 32 --seed 81401 --profiles ../p --out o >t.out 2>t.log
   go tool pprof -top -cum lanternlab ../p/clients.pprof 2>/dev/null | grep -E 'Duration|wantest.*(drain|transmit|receive|route|expect)|runtime\.(schedule|findRunnable|futex|gcBg|mallocgc|netpoll|wakep|stealWork|newstack|exitsyscall|sysmon)|syscall\.(read|write)|socket..receive$|Driver..do|introduce' | awk '/Dur/{print;next}{n=split($6,a,"/");print $4,a[n]}';;
2) timeout 290 unshare --net ./lanternlab run w.toml --cores 32 --seed 1799410667 --untimed --out o >../w.out 2>../w.log; grep DBGR ../w.log; grep -iE 'cpu|late|delay' ../w.out | cut -c1-200; grep DBGF ../w.log | cut -d' ' -f4- | sed 's/[0-9]\+/#/g' | sort | uniq -c | cut -c1-150;;
3) grep 'DBG ' ../w.log | cut -c5- | head -c 1950;;
4) grep 'DBG ' ../w.log | cut -c5- | tail -c +1951 | head -c 1950;;
5) grep DBGF ../w.log | tail -n 15 | cut -c1-120;;
esac; true
