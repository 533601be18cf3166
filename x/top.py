import sys,re,collections
# top.py FILE THREAD N [self|incl|regex-children]
f,th,n=sys.argv[1],sys.argv[2],int(sys.argv[3]); mode=sys.argv[4] if len(sys.argv)>4 else 'tree'
tot=0;c=collections.Counter();st=[]
def short(x): return re.sub(r'.*/','',re.sub(r'[./]0x[0-9a-f]+','',x)).replace('lambda$','λ')
for l in open(f):
    s,k=l.rsplit(' ',1);k=int(k);fr=s.split(';')
    if not re.search(th,fr[0]): continue
    tot+=k; st.append((fr,k))
    if mode=='self': c[short(fr[-1])]+=k
    elif mode=='threads': c[re.sub(r'[-#]?\d+| tid=','',fr[0])]+=k
    elif mode=='own':
        o=[x for x in fr if x.startswith(('latchkey','com/alipay')) and '$$Lambda' not in x]; c[short(o[-1] if o else fr[-1])]+=k
    elif mode=='incl':
        for x in {short(x) for x in fr if x.startswith(('latchkey','com/alipay')) and '$$Lambda' not in x}: c[x]+=k
print('total',tot)
if mode!='tree': print(' '.join(f'{x} {100*k/tot:.1f}' for x,k in c.most_common(n)))
else:
    def node(): return [0,collections.defaultdict(node)]
    root=node()
    for fr,k in st:
        x=root
        for y in fr[1:]:
            if ('$$Lambda' not in y and 'runGuarded' not in y and y.startswith(('latchkey','com/alipay'))) or re.search(r'SslHandler\.(wrap|decode)$|epollWait|epoll_wait|eventfd|Socket\.(recv|send|writev)|LinuxSocket|force0|pwrite|HttpObjectDecoder.decode$|HttpObjectEncoder.encode$|timerfd|itable stub',y): x=x[1][short(y)]; x[0]+=k
    def pr(x,d):
        for name,y in sorted(x[1].items(),key=lambda i:-i[1][0]):
            if y[0]*1000>=n*tot:
                while len(y[1])>=1:
                    nn,z=max(y[1].items(),key=lambda i:i[1][0])
                    if z[0]<0.93*y[0]: break
                    name=name.split('>')[0]+'>'+nn; y=[y[0],z[1]]
                print(' '*d+f'{100*y[0]/tot:.1f} {name}'); pr(y,d+1)
    pr(root,0)
