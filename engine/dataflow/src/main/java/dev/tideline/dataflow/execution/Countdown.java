package dev.tideline.dataflow.execution;

/** Does something once it has been run a given number of times. */
final class Countdown implements Runnable {
    private final Runnable atZero;
    private int remaining;

    Countdown(int count, Runnable atZero) {
        this.remaining = count;
        this.atZero = atZero;
    }

    @Override
    public void run() {
        if (--remaining == 0) {
            atZero.run();
        }
    }
}
