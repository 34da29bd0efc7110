# A write failed long after its node's link was back

Status: open

In short: seen once on 200 machines; not reproduced, and not in the catalog's own retries.

2027-01-10. In a run on 200 machines, 20 neighbours were cut off for 45 s. One append through them got `58000` about 25 s after the link was back. Its message was not kept.

**Tried.** A hundred catalog nodes in one process lost all messages to and from 20 neighbours, near and far, for 45 s. Every read and commit that was waiting on seven of them ended well within 1.5 s of the healing. On seven real nodes in network namespaces, one that was cut off for 35 s served everything that was due after the healing within 0.5 s. That leaves a far node's TCP and storage, and the append's own query.

**Test.** The drill has `cut_off`, on near nodes.

**A second reading** found no sure cause. TCP gives up a silent connection after 5 s, so its back-off is not one. The best fit is a far node's wait for the tree, `PatientReads.tryReadUnhurried`, which lasts 30 s. If that node took all voters for down as the wait began, it then gives `58000` without asking them. A write that began 5 s before the healing would end so, but only if its uplinks stayed silent for 25 s after it, and nothing explains that.
