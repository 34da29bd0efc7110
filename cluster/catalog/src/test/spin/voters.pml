/*
 * When may a starting voter believe what it has heard? Voters are replaced by joint consensus while any two disks at a
 * time, of voters or former voters, are old or empty, again and again. The code is Reports and Canvass.
 *
 * fence.pml has terms, rival leaders and replies in flight, among five fixed voters. Here there is one log, and a node
 * holds a prefix of it. Change k is entry 2k - 1, which names both groups, and entry 2k, which names the new one. With
 * no changes the log is one write. The claim is that no node whose log lacks a committed entry can be elected.
 *
 * A node that is down, cut off or late just takes no steps and is not heard. A restart with a good disk is left out,
 * since it only weakens a node's report. Reports are read at one moment, which Canvass's second round is for.
 * Not modelled: a change that is logged and then abandoned, which is why the code asks the old group too.
 */
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 2
#endif

#define NODES (5 + CHANGES)
#define BIT(n) (1 << (n))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1) + ((s) >> 6 & 1))

/* Node 5 replaces node 0, and then node 6 replaces node 1. */
#define GROUP(k) (31 << ((k) > CHANGES -> CHANGES : (k)))
#define OLD_GROUP(entry) GROUP((entry) / 2)
#define NEW_GROUP(entry) GROUP(((entry) + 1) / 2)
#define LAST (CHANGES == 0 -> 1 : 2 * CHANGES)
#define IS_QUORUM(s, entry) (SIZE((s) & OLD_GROUP(entry)) >= 3 && SIZE((s) & NEW_GROUP(entry)) >= 3)

/* On disk. */
byte log[NODES];
byte bookmark[NODES];
byte whole = BIT(NODES) - 1; /* whose disks look whole */

/* In memory. */
byte fenced; /* who has no floor yet */
byte current = BIT(NODES) - 1;
byte lowest[NODES]; /* the floor */

/* What really happened. */
byte bad;
byte committed;

#define WHO_(test, n) ((n < NODES && test(n % NODES)) << n)
#define WHO(test) (WHO_(test, 0) | WHO_(test, 1) | WHO_(test, 2) | WHO_(test, 3) | WHO_(test, 4) | WHO_(test, 5) | WHO_(test, 6))
#define IS(set, n) ((set) >> (n) & 1)

hidden byte freshest, heard, old, new, voting;

/* The rule, for one group. */
#if defined(OLD_RULE)
#define ENOUGH(n, group) (SIZE(heard & (group) & ~BIT(n)) >= 3 && SIZE(heard & (group) & whole) >= 3)
#elif defined(FOUR_VOTERS)
#define ENOUGH(n, group) (SIZE(heard & (group)) >= 4 && SIZE(heard & (group) & whole) >= 4)
#elif defined(TWO_CURRENT)
#define ENOUGH(n, group) (SIZE(heard & (group) & current) >= 2)
#else
#define ENOUGH(n, group) (SIZE(heard & (group) & current) >= 3 || ((heard & (group)) == (group) && SIZE((group) & whole) >= 3))
#endif
#if defined(ONLY_OLD_GROUP)
#define BELIEVES(n) ENOUGH(n, old)
#else
#define BELIEVES(n) (ENOUGH(n, old) && ENOUGH(n, new))
#endif

#define ENDS_THERE(n) (log[n] == freshest)
#if defined(OLD_RULE) || defined(NO_BOOKMARKS)
#define KNOWS_NO_MORE(n) (log[n] <= freshest)
#else
#define KNOWS_NO_MORE(n) (log[n] <= freshest && bookmark[n] <= freshest)
#endif

/* At worst it hears from all who know nothing beyond some entry, and from nobody else. It takes the least floor it can. */
inline canvass(n) {
    freshest = log[n];
    do
    :: freshest > LAST -> break
    :: else ->
        heard = WHO(KNOWS_NO_MORE) | BIT(n); old = OLD_GROUP(freshest); new = NEW_GROUP(freshest);
        if
        :: (heard & WHO(ENDS_THERE)) && (KNOWS_NO_MORE(n) || IS_QUORUM(heard & current, freshest)) && BELIEVES(n) ->
            fenced = fenced & ~BIT(n); lowest[n] = freshest; break
        :: else -> freshest++
        fi
    od;
    noteCaughtUp(n)
}

inline noteCaughtUp(n) {
    if
    :: !IS(fenced, n) && log[n] >= lowest[n] ->
        current = current | BIT(n); whole = whole | BIT(n); bad = bad & ~BIT(n); lowest[n] = 0
    :: else
    fi
}

inline restart(n, entries, looksWhole) {
    log[n] = entries; bookmark[n] = 0; lowest[n] = 0;
    whole = whole & ~BIT(n) | looksWhole << n;
    bad = bad | BIT(n); fenced = fenced | BIT(n); current = current & ~BIT(n)
}

#define HOLDS_NEXT(n) (log[n] > committed)
#define WOULD_VOTE(n) (log[n] <= freshest && lowest[n] <= freshest)

inline checkNobodyBehindCanLead() {
    freshest = 0;
    do
    :: freshest >= committed -> break
    :: else ->
        voting = WHO(WOULD_VOTE) & ~fenced;
        assert(!((voting & WHO(ENDS_THERE)) && IS_QUORUM(voting, freshest)));
        freshest++
    od;
    skip
}

#define STEP(when, action) :: d_step { when -> action; checkNobodyBehindCanLead() }
#define MAY_GO_BAD(n) (SIZE(bad | BIT(n)) <= BAD_DISKS)
#define MAY_VOTE_SOON(n) IS(OLD_GROUP(committed) | NEW_GROUP(committed + 1), n)

active [NODES] proctype node() {
end: do
    STEP(!IS(fenced, _pid) && MAY_VOTE_SOON(_pid) && log[_pid] <= committed && log[_pid] < LAST, log[_pid]++; noteCaughtUp(_pid))
    STEP(_pid == 0 && IS_QUORUM(WHO(HOLDS_NEXT) & ~fenced, committed + 1), committed++)
    STEP(MAY_GO_BAD(_pid), restart(_pid, 0, 0))
    STEP(MAY_GO_BAD(_pid), restart(_pid, 0, 1))
    /* Again and again, this gives any older log. */
    STEP(MAY_GO_BAD(_pid) && IS(whole, _pid) && log[_pid] > 0, restart(_pid, log[_pid] - 1, 1))
    STEP(IS(fenced, _pid), canvass(_pid))
    /* A node that does not vote has caught up once it has read the catalog and saved its bookmark. It gets no log. */
    STEP(IS(bad, _pid) && !MAY_VOTE_SOON(_pid), bookmark[_pid] = committed; bad = bad & ~BIT(_pid))
    od
}
