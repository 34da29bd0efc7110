import sys,os,time,statistics,subprocess,importlib.machinery,importlib.util,threading,signal,collections
from pathlib import Path
if len(sys.argv)==1:
    ps=[subprocess.Popen(['taskset','-c',f'{5*i}-{5*i+4}',sys.executable,__file__,v,str(7000+100*i)],env={**os.environ,'TIDELINE_JAVA_OPTIONS':'-Doff='+v}) for i,v in enumerate(['none','lease','group,few','pace,param','listed','local'])]
    [p.wait() for p in ps]; sys.exit()
l=importlib.machinery.SourceFileLoader('live','../shared/checks/live'); L=importlib.util.module_from_spec(importlib.util.spec_from_loader('live',l)); l.exec_module(L)
C=L.Cluster(Path('.').resolve(),Path('/tmp/x'+sys.argv[2]),int(sys.argv[2])); o=['off='+sys.argv[1]]
def pid(k): return int((C.folder/f'node-{k}.pid').read_text())
def ticks(p): f=Path(f'/proc/{p}/stat').read_text().rsplit(')')[1].split(); return int(f[11])+int(f[12])
try:
    C.start(); c=C.connect(); c.run(L.TABLE); c.run(L.BASE.replace('7999999','99999'))
    L.insert_rows(c,10**12,1,20); o.append('single=%d'%L.insert_rows(c,2*10**12,1,4)[1])
    L.insert_rows(c,3*10**12,250,4); o.append('batch=%d'%L.insert_rows(c,4*10**12,250,4)[1])
    r=[]; ts=[threading.Thread(target=lambda i=i:r.append(L.insert_rows(C.connect(),(5+i)*10**12,1,5)[1])) for i in range(16)]; [t.start() for t in ts]; [t.join() for t in ts]; o.append('x16=%d'%sum(r))
    def lat(s):
        t=[]; end=time.time()+s
        while time.time()<end:
            a=time.time(); L.insert_rows(c,9*10**13,1,1e-5); t.append(time.time()-a); time.sleep(max(0,.02-t[-1]))
        t.sort(); return '%.0f/%.0f/%.0f'%(1e3*t[len(t)//2],1e3*t[int(len(t)*.99)],1e3*t[-1])
    time.sleep(2); o.append('p50/p99/max healthy='+lat(6))
    ld=int(c.run('select node from system.nodes where leader')[0][0])
    v=[int(x[0]) for x in c.run('select node from system.replicas where partition_id is null and row_count=1 group by 1 order by count(*) desc') if int(x[0]) not in (0,ld)][0]; p=pid(v); go=True
    def slow():
        while go: os.kill(p,signal.SIGSTOP); time.sleep(.095); os.kill(p,signal.SIGCONT); time.sleep(.005)
    t=threading.Thread(target=slow); t.start(); o.append('slow='+lat(8)); go=False; t.join()
    time.sleep(3); os.kill(p,signal.SIGSTOP); o.append('frozen='+lat(6)); os.kill(p,signal.SIGCONT); time.sleep(3)
    text=L.Writer(C,0).text; B=[text.replace(b'#',b'%d'%(1000+i)).replace(b'@',b'2026-05-01 10:%02d'%(i%60)) for i in range(400)]; mb=sum(map(len,B))/1e6
    for k in range(2):
        c.run(L.TABLE.replace('events','bulk%d'%k)); a=ticks(pid(0)); b=sum(map(ticks,C.pids())); t=time.time(); c.run('COPY bulk%d FROM STDIN'%k,B)
    o.append('bulkMB/s wall=%d gatewaycore=%d allcores=%d'%(mb/(time.time()-t),100*mb/(ticks(pid(0))-a),100*mb/(sum(map(ticks,C.pids()))-b)))
except Exception as e: o.append(repr(e)[:150])
finally:
    print(' '.join(o),flush=True); C.stop(); subprocess.run(['rm','-rf',C.folder])
