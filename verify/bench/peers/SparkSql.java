import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import org.apache.spark.sql.SparkSession;

/** Answers each line of SQL with its number of rows. Each argument is a table's folder of Parquet files. */
public class SparkSql {
    public static void main(String[] folders) {
        var spark = SparkSession.builder().getOrCreate();
        for (String folder : folders) {
            spark.read().parquet(folder).createOrReplaceTempView(new File(folder).getName());
        }
        new BufferedReader(new InputStreamReader(System.in))
                .lines()
                .forEach(sql -> System.out.println(spark.sql(sql).collectAsList().size()));
        spark.stop();
    }
}
