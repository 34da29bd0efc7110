# On 200 machines, closed seats leave a long line

Status: fixed

In short: controllers took a gateway's lag over its own query for the cluster's overload.

2027-01-10. Found by a run of the working day on 200 machines: see [where the time goes](../../decisions/testing/where-the-time-goes.md#the-second-state-is-a-backlog).

**How it showed.** Seats closed while a third of the cores' time was idle. At nine tenths of capacity, the line that formed took twenty seconds to clear.

**Cause.** Half of the seats closed when the median report said that its gateway lagged by 15 ms. That lag is a mean over 200 ms, and a gateway reports only around its own queries. So on a large cluster every sample was taken at its node's worst moment.
That is by reading the code and by simulation: the machines' timeline does not record the lag. Two more rules made queries wait beside free seats. A seat opened only once a query was waiting, and a controller with under 24 open seats let only two admissions be on their way.

**Fix.**
- A report carries the lesser of that lag and its mean over six seconds, and only that opens and closes seats. The short one still tells which gateways are slow.
- Seats open until three quarters are free, at ten a second as before.
- Each of the three controllers may also have a third of the unclaimed seats on their way. In a crowd there are none.

**Tests.** Two in `AdmissionControllerTest` send 50 queries a second through 200 simulated gateways. Both failed before.

| ms in the queue: median; p98; longest | before | after |
|---|--:|--:|
| a gateway lags by 30 ms for a second after each of its queries | 1; 83; 143 | 0; 1; 1 |
| its messages take 10 ms | 10; 17; 24 | 10; 11; 11 |

`QueuedCrowdTest` gives 163,228 answers an hour against 163,947, with at most 45 seated against 44. The three changes were not measured apart, nor yet on many machines.

**Cost.** A sudden overload closes seats later: by arithmetic, two seconds after the lag has risen from nothing to 50 ms. The admin's limit holds meanwhile.

**Wrong guess.** That opening seats early could cost nobody. Slow gateways keep an eighth of the open seats spare for races between controllers, so they lost one of their seven, and an old test failed. That reserve now goes by the seats in use.
