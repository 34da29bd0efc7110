package dev.tideline.dataflow.gateway;

/** Does something once it has been run a given number of times. */
public final class Countdown implements Runnable {
    private final Runnable atZero;
    private int remaining;

    public Countdown(int count, Runnable atZero) {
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
