<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.tideline" level="${tideline.log:-INFO}"/>
  <logger name="dev.tideline.server.system.QueryLog" level="${tideline.queryLog:-${tideline.log:-INFO}}"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
