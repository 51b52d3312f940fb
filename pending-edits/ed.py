import re,subprocess
FILES=subprocess.check_output(['git','ls-files','-co','--exclude-standard'],text=True).split('\n')
def path(n):
    m=[f for f in FILES if f.endswith('/'+n+'.java') or f==n]
    assert len(m)==1,(n,m); return m[0]
def rep(n,*pairs):
    p=path(n); s=open(p).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        pat=r'\s+'.join(map(re.escape,a.replace(' … ','…').split())).replace('…','.*?')
        s,c=re.subn(pat,lambda m:b,s,count=1,flags=re.S)
        if not c: print('MISSING',n,a[:70])
    open(p,'w').write(s)
def imp(n,*names):
    p=path(n); s=open(p).read()
    for x in names:
        if f'import {x};' not in s: s=re.sub(r'(package .*;\n)',lambda m:m[1]+f'import {x};\n',s,count=1)
    open(p,'w').write(s)
