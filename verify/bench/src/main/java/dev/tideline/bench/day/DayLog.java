package dev.tideline.bench.day;

import java.lang.management.ManagementFactory;

/** Lines that say how far the run has got, and after how long. */
final class DayLog {
    private DayLog() {}

    static void say(String line) {
        System.out.printf("[%3d s] %s%n", ManagementFactory.getRuntimeMXBean().getUptime() / 1000, line);
    }
}
