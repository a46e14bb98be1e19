B=$PWD/target/release/conclave; D=/var/tmp/c; ulimit -n $(ulimit -Hn)
up(){ $B up --dir $D --detach --port 17000 --instances 8 --disks 24 >/dev/null 2>&1; $B bench --dir $D --case $1 $A --steps load >/dev/null 2>&1; }
down(){ $B down --dir $D >/dev/null; rm -rf $D; }
snap(){ for p in $pids; do echo $p $(tr '\0' ' ' </proc/$p/cmdline | awk '{print $2}') $(awk '{print $14,$15}' /proc/$p/stat); done; }
# m CASE RATE SECONDS [flags]
m(){ c=$1 r=$2 t=$3; shift 3; pids=$(pgrep -f -- "$D"); rate="--rate $r"; [ $r = 0 ] && rate=
$B bench --dir $D --case $c $A --steps run $rate --connections 3000 --warmup 1s --duration ${t}s "$@" >/tmp/o 2>&1 & bp=$!
sleep 2.5; snap >/tmp/s0; T=$((t-2)); sleep $T; snap >/tmp/s1; wait $bp
n=$(grep -oP '^settled +\K[0-9,]+' /tmp/o|tr -d ,); echo -n "$L $c $r: $n $(grep -oP '^latency +\K[^m]*' /tmp/o)"
paste /tmp/s0 /tmp/s1 | awk -v n=$((n*T)) '{u=$7-$3;s=$8-$4; if($2=="disk")d+=u+s; else {U+=u;S+=s; if(u+s>hu+hs){hu=u;hs=s}}} END{k=1e4/n; printf "hub %.1f+%.1f org %.1f+%.1f disk %.1f\n",hu*k,hs*k,(U-hu)*k,(S-hs)*k,d*k}'; }
export _RJEM_MALLOC_CONF=thp:always,metadata_thp:always
one(){ ( L="$*"; export "$@"; A="--accounts 2000000"; up customers; m customers 40000 5; m customers 0 7; down ) }
i=$(cat /tmp/slot 2>/dev/null || echo 0); echo $((i+1)) >/tmp/slot
case $i in
0) one ALONE=1; one ALLOCATOR=m; one ALLOCATOR=l; one ALLOCATOR=j;;
1) CONNECTIONS="64 480" UP_FLAGS="--instances 8 --disks 6" timeout 60 scripts/interactive.sh conclave banks; CONNECTIONS="16 64" timeout 40 scripts/interactive.sh postgres banks;;
2) one ALLOCATOR=j; one ALLOCATOR=l; one ALLOCATOR=m; one ALONE=1;;
3) one ALLOCATOR=l THREADS=16 WORKERS=16; one ALLOCATOR=l WORKERS=8;;
4) export ALLOCATOR=l; up customers; (sleep 12; $B top --dir $D --once --interval 5s > /tmp/top) & m customers 180000 25; down; grep ' s  ' /tmp/o | awk '{printf "%s/%d ",$3,$9}';;
5) head -c 1990 /tmp/top;;
esac
