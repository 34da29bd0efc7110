package dev.tideline.dataflow.worker;

import dev.tideline.dataflow.host.Host;

/** Where {@code tideline.task_failure_rate} makes an attempt fail, if it does. */
enum InjectedFailure {
    NOWHERE,
    BEFORE_READING,
    MIDWAY,
    BEFORE_DELIVERY,
    /** The output gets through, but the coordinator hears of a failure and so asks again. */
    AFTER_DELIVERY;

    static final class Failure extends RuntimeException {
        Failure() {
            super("A task failed on purpose", null, false, false);
        }
    }

    static InjectedFailure draw(Host host, double failureRate) {
        if (failureRate == 0 || (host.random() >>> 11) * 0x1p-53 >= failureRate) {
            return NOWHERE;
        }
        return values()[1 + Math.floorMod(host.random(), values().length - 1)];
    }

    void failAt(InjectedFailure point) {
        if (this == point) {
            throw new Failure();
        }
    }
}
