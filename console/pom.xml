<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.untaint</groupId>
    <artifactId>untaint-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>untaint-console</artifactId>
  <description>The static files of the web console, which every log node serves.</description>
</project>
