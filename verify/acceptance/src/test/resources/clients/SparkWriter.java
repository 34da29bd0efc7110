import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;

import java.io.Serializable;
import java.util.Properties;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/** Writes 10,000 rows with Spark's own JDBC writer, in one task, whose first attempt dies after seven batches. */
public class SparkWriter implements UDF1<Long, Long>, Serializable {
    public static void main(String[] arguments) {
        SparkSession spark = SparkSession.builder()
                .master("local[1,2]") // One thread, and two attempts at each task.
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", arguments[2])
                .getOrCreate();
        spark.range(0, 10_000, 1, 1)
                .select(udf(new SparkWriter(), DataTypes.LongType).apply(col("id")).as("id"))
                .write()
                .jdbc(arguments[0], arguments[1], new Properties());
        spark.stop();
    }

    @Override
    public Long call(Long id) {
        if (id == 7_500 && TaskContext.get().attemptNumber() == 0) {
            System.out.println("the first attempt fails");
            throw new IllegalStateException("on purpose");
        }
        return id;
    }
}
