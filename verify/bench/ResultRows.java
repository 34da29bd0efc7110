import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** For the script result-rows: prints the nanoseconds of eight runs, given a URL, a query and its number of rows. */
void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
            Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.setFetchSize(10_000);
        for (int run = 0; run < 8; run++) {
            long start = System.nanoTime();
            long rows = 0;
            try (ResultSet result = statement.executeQuery(arguments[1])) {
                for (int columns = result.getMetaData().getColumnCount(); result.next(); rows++) {
                    for (int column = 1; column <= columns; column++) {
                        result.getString(column);
                    }
                }
            }
            if (rows != Long.parseLong(arguments[2])) {
                throw new IllegalStateException(rows + " rows came");
            }
            IO.println(System.nanoTime() - start);
        }
    }
}
