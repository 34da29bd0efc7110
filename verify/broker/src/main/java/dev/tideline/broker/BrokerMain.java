package dev.tideline.broker;

import java.io.IOException;
import java.io.OutputStream;
import kafka.Kafka;
import kafka.tools.StorageTool;

/** One broker, given its file of settings and its cluster's id. It ends when its input is closed, so it never outlives its owner. */
final class BrokerMain {
    private BrokerMain() {}

    public static void main(String[] arguments) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                System.err.println(e.getMessage());
            }
            Runtime.getRuntime().halt(0);
        });
        StorageTool.execute(
                new String[] {"format", "--ignore-formatted", "--config", arguments[0], "--cluster-id=" + arguments[1]},
                System.out);
        Kafka.main(new String[] {arguments[0]});
    }
}
