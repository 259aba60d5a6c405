#!/usr/bin/env bash
# Prints the tests of a tier, from the top of the repository. `make test` runs them all.
case $1 in
quick) # Under three minutes on two cores: the promises on real processes, and the cheapest of the rest.
  echo tests/test_{promises,config,docs,layout}.py tests/privacy tests/transcripts/test_python.py \
    tests/simulation/test_{answers,check_in,diagnosis,ending,flush,ledger_calls,lost_server,retention,revert,rulings,scores,seats,status}.py \
    tests/aggregator/test_{backlog,door,headers,load,parsers,quick_routes,timetable}.py \
    tests/storage/test_{calls,changes,coding,disk,pacing,paging,spread}.py \
    tests/learning/test_{choice,codes,fixed_point,grid,policy,probe,scoring,sums,trends}.py \
    tests/masks/test_{arithmetic,rules}.py tests/holder/test_one_plan.py tests/client/test_{answers,bodies,retry}.py \
    tests/operator/test_{initialise,urls_as_paths}.py tests/trust/test_{seal,tls_choices,tokens}.py \
    tests/support/test_{serving,supervisor,tasks,wire}.py
  ;;
servers) # These need no PyTorch, and reach the C, the event loop, TLS, the processes and the stored data.
  echo tests/{aggregator,holder,support} tests/test_{promises,config,stored_clusters}.py \
    tests/trust/test_{access,certs,check_tls,keys,receipts,renewal,seal,tls,tokens}.py \
    tests/storage/test_{wire_secrecy,blobs,calls,coding,connections,disk,etcd,grpc,ledger,node}.py \
    tests/simulation/test_{masked,races,rulings}.py
  ;;
*) exit 2 ;;
esac
