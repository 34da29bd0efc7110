package dev.tideline.transport;

/**
 * Names the listener that a message is for. Dataflow numbers its channels from 0, the catalog from
 * 10, storage from 20 and the server from 30.
 *
 * @param bulk whether its messages take a second connection, so that they do not delay the others
 */
public record Channel(int number, boolean bulk) {
    static final int COUNT = 128;

    public Channel {
        if (number < 0 || number >= COUNT) {
            throw new IllegalArgumentException("no channel " + number);
        }
    }

    static boolean isOfTheCatalog(int number) {
        return 10 <= number && number < 20;
    }

    public static Channel urgent(int number) {
        return new Channel(number, false);
    }

    public static Channel bulk(int number) {
        return new Channel(number, true);
    }
}
