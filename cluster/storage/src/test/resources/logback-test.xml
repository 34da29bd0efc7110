<configuration>
  <!-- The suite keeps each class's output in a file of its own. -->
  <appender name="output" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n%ex{3}</pattern>
    </encoder>
  </appender>
  <root level="INFO">
    <appender-ref ref="output"/>
  </root>
</configuration>
