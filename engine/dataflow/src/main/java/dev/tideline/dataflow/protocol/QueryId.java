package dev.tideline.dataflow.protocol;

/**
 * @param number what people know it by, with its gateway
 * @param token random, so that a gateway never repeats an id after a restart
 */
public record QueryId(int gateway, long number, long token) {
    /** As every node's log writes it. */
    public static String label(int gateway, long number) {
        return "query=" + gateway + "/" + number;
    }

    @Override
    public String toString() {
        return label(gateway, number);
    }
}
