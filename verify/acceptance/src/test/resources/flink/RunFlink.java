import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/** Upserts a topic's shipments through Flink's JDBC sink. It takes the brokers and the JDBC URL, and ends with the topic. */
public class RunFlink {
    public static void main(String[] arguments) throws Exception {
        Configuration settings = new Configuration();
        settings.setString("parallelism.default", "2");
        settings.setString("rest.bind-address", "127.0.0.1");
        TableEnvironment flink = TableEnvironment.create(settings);
        flink.executeSql("""
                CREATE TABLE events (shipment BIGINT, state STRING, n INT) WITH (
                    'connector' = 'kafka', 'topic' = 'events', 'properties.bootstrap.servers' = '%s', 'format' = 'json',
                    'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset')""".formatted(arguments[0]));
        flink.executeSql("""
                CREATE TABLE status (shipment BIGINT, state STRING, n INT, PRIMARY KEY (shipment) NOT ENFORCED) WITH (
                    'connector' = 'jdbc', 'url' = '%s', 'table-name' = 'status', 'sink.buffer-flush.max-rows' = '2000',
                    'sink.max-retries' = '0')""".formatted(arguments[1]));
        flink.executeSql("INSERT INTO status SELECT * FROM events").await();
        System.exit(0);
    }
}
