<configuration>
  <appender name="file" class="ch.qos.logback.core.FileAppender">
    <file>target/test.log</file>
    <append>false</append>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!--
    ratis.level=INFO or DEBUG shows what Ratis does. Off because it buries the tests' own lines. Set it to follow a
    failed test of elections or logs. Nothing was measured, and no journal entry covers it.
  -->
  <logger name="org.apache.ratis" level="${ratis.level:-WARN}"/>
  <!-- Several clusters share this process, and so their nodes' names. -->
  <logger name="org.apache.ratis.util.JmxRegister" level="OFF"/>
  <root level="INFO">
    <appender-ref ref="file"/>
  </root>
</configuration>
