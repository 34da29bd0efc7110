package dev.tideline.storage.keys;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyQueueTest {
    private final KeyQueue queue = new KeyQueue();
    private final List<Integer> granted = new ArrayList<>();

    @Test
    void turnsGoInOrderPastThoseThatWaitForKeys() {
        request(1, false, 7);
        request(2, true, 7);
        request(3, true, 8);
        request(4, true, 9);
        assertEquals(List.of(1, 3), granted);
        queue.release(owner(1), 0);
        queue.release(owner(3), 0);
        assertEquals(List.of(1, 3, 2), granted);
        queue.release(owner(2), 0);
        assertEquals(List.of(1, 3, 2, 4), granted);
    }

    @Test
    void theOneThatWouldCloseACircleGoesAhead() {
        request(1, false, 1);
        request(2, false, 2);
        request(3, false, 3);
        request(1, false, 2);
        request(2, false, 3);
        request(3, false, 1);
        assertEquals(List.of(1, 2, 3, 3), granted);
        queue.release(owner(3), 0);
        assertEquals(List.of(1, 2, 3, 3, 2), granted);
    }

    @Test
    void aTurnLapsesBeforeKeysAndADeadNodeHasNeither() {
        request(1, true, 1);
        request(2, true, 2);
        request(3, false, 1);
        request(4, false, 2);
        queue.expire(_ -> true, KeyQueue.TURN_NANOS + 1);
        assertEquals(List.of(1, 4), granted);
        queue.expire(node -> node != 4, KeyQueue.TURN_NANOS + 1);
        assertEquals(List.of(1, 4, 2), granted);
        queue.expire(_ -> true, KeyQueue.KEYS_NANOS + 1);
        assertEquals(List.of(1, 4, 2, 3), granted);
    }

    @Test
    void aKeyLapsesThoughItsHolderGoesOnTakingOthers() {
        request(1, false, 1);
        request(2, false, 1);
        queue.request(owner(1), new long[] {1, 2}, false, () -> {}, KeyQueue.KEYS_NANOS);
        request(3, false, 2);
        queue.expire(_ -> true, KeyQueue.KEYS_NANOS + 1);
        assertEquals(List.of(1, 2), granted);
    }

    @Test
    void aGroupWaitsForACommitButNotForABlock() {
        request(1, false, 1);
        request(2, true, 2);
        queue.requestTurn(owner(3), new long[] {1, 9}, () -> granted.add(3), () -> granted.add(-3), 0);
        queue.requestTurn(owner(4), new long[] {2, 9}, () -> granted.add(4), () -> granted.add(-4), 0);
        queue.release(owner(2), 0);
        assertEquals(List.of(1, 2, -3, 4), granted);
    }

    private void request(int node, boolean wantsTurn, long... keys) {
        queue.request(owner(node), keys, wantsTurn, () -> granted.add(node), 0);
    }

    private static KeyQueue.Owner owner(int node) {
        return new KeyQueue.Owner(node, 0);
    }
}
