/* Seals a cold model in TLS records and sends it over loopback, each way for a megabyte in turn: gcc -O2 strips.c -ldl -lpthread; ./a.out libippcp.so */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <netinet/tcp.h>
enum { MODEL = 256 << 20, RECORD = 16384 };
static struct { int strip, hint, ahead, step; } ways[] = {
  {1536,2,RECORD,64},{1536,0,0,0},{RECORD,0,0,0},{768,2,RECORD,64},{3072,2,RECORD,64},{6144,2,RECORD,64},{1536,3,RECORD,64},{1536,3,3072,64},{1536,2,3072,64},{3072,3,3072,64},{3072,3,6144,64},
  {1536,2,RECORD,128},{3072,2,RECORD,128},{3072,2,RECORD,256},{6144,2,RECORD,512},{1536,1,3072,64},{3072,1,RECORD,64},{3072,1,6144,64},{1536,2,RECORD,64}};
enum { WAYS = sizeof ways / sizeof *ways };
static double cpu_s(void){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec+t.tv_nsec*1e-9;}
static void *drain(void *fd){static char b[1<<20];while(recv((long)fd,b,sizeof b,0)>0);return 0;}
int main(int n,char**v){
  void*l=dlopen(v[1],RTLD_NOW);((int(*)())dlsym(l,"ippcpInit"))();
  int(*start)()=dlsym(l,"ippsAES_GCMStart"),(*enc)()=dlsym(l,"ippsAES_GCMEncrypt"),(*tag)()=dlsym(l,"ippsAES_GCMGetTag"),size;
  ((int(*)())dlsym(l,"ippsAES_GCMGetSize"))(&size);void*st=malloc(size);uint8_t key[16]={1};((int(*)())dlsym(l,"ippsAES_GCMInit"))(key,16,st,size);
  uint8_t*m=mmap(0,MODEL+(4<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0),*out=aligned_alloc(4096,300<<10);madvise(m,MODEL,MADV_HUGEPAGE);memset(m,7,MODEL);
  struct sockaddr_in a={AF_INET,0,{htonl(INADDR_LOOPBACK)}};socklen_t al=sizeof a;int s=socket(AF_INET,SOCK_STREAM,0),c=socket(AF_INET,SOCK_STREAM,0);
  setsockopt(c,IPPROTO_TCP,TCP_CONGESTION,"reno",4);bind(s,(void*)&a,al);listen(s,1);getsockname(s,(void*)&a,&al);connect(c,(void*)&a,al);pthread_t t;pthread_create(&t,0,drain,(void*)(long)accept(s,0,0));
  double seal[WAYS]={0},all[WAYS]={0};long at=0;int turns=1000;
  for(int turn=0;turn<turns*WAYS;turn++){int w=turn%WAYS;
    for(int b=0;b<8;b++){double t0=cpu_s();uint8_t*o=out;
      for(int r=0;r<8;r++,at=(at+RECORD)%MODEL,o+=RECORD+22){uint8_t*p=m+at;start(key,12,o,5,st);
        for(int i=0;i<RECORD;i+=ways[w].strip){int k=RECORD-i<ways[w].strip?RECORD-i:ways[w].strip;
          for(int j=i;ways[w].hint&&j<i+k;j+=ways[w].step){void*q=p+ways[w].ahead+j;if(ways[w].hint==1)__builtin_prefetch(q,0,0);else if(ways[w].hint==2)__builtin_prefetch(q,0,2);else __builtin_prefetch(q,0,3);}
          enc(p+i,o+5+i,k,st);}
        enc(key,o+5+RECORD,1,st);tag(o+6+RECORD,16,st);}
      seal[w]+=cpu_s()-t0;send(c,out,o-out,0);all[w]+=cpu_s()-t0;}}
  for(int w=0;w<WAYS;w++)printf("strip %5d hint %d ahead %5d step %3d: seal %.3f, with the send %.3f ns/B\n",ways[w].strip,ways[w].hint,ways[w].ahead,ways[w].step,seal[w]*1e9/turns/(1<<20),all[w]*1e9/turns/(1<<20));
}
