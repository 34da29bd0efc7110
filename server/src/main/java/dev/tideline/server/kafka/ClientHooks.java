package dev.tideline.server.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.function.Predicate;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.Selectable;

/**
 * What Kafka's consumer has no public way to do: to refuse an address that a broker advertises, to refuse an answer that would fill
 * the heap, and to say which topic of a name it is reading. If a release of the client moves these fields, no consumer opens.
 */
final class ClientHooks {
    /** A client that speaks plainly to a TLS port takes the alert for a length of 350 MB. */
    private static final int LARGEST_ANSWER = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 1 << 20, 128 << 20);

    private final Metadata metadata;

    /** Takes a new consumer, which has not yet connected to anything. */
    ClientHooks(KafkaConsumer<?, ?> consumer, Predicate<InetSocketAddress> isAllowed, MemoryPool answers) {
        try {
            Object delegate = valueOf(consumer, "delegate");
            Object network = valueOf(valueOf(delegate, "client"), "client");
            Object selector = valueOf(network, "selector");
            metadata = (Metadata) valueOf(delegate, "metadata");
            field(selector, "maxReceiveSize").setInt(selector, LARGEST_ANSWER);
            field(selector, "memoryPool").set(selector, answers);
            InvocationHandler guard = (_, method, arguments) -> {
                if (method.getName().equals("connect") && !isAllowed.test((InetSocketAddress) arguments[1])) {
                    throw new IOException("The address is not allowed");
                }
                try {
                    return method.invoke(selector, arguments);
                } catch (InvocationTargetException failure) {
                    throw requireNonNull(failure.getCause());
                }
            };
            field(network, "selector")
                    .set(
                            network,
                            Proxy.newProxyInstance(
                                    Selectable.class.getClassLoader(), new Class<?>[] {Selectable.class}, guard));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of Kafka's client is not the expected one", e);
        }
    }

    /** The id by which its fetches name the topic. Empty if it knows of none. */
    String topicId(String topic) {
        Uuid id = metadata.topicIds().get(topic);
        return id == null ? "" : id.toString();
    }

    private static Object valueOf(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
