# One overloaded edge left the dashboard green

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** An edge at 639% raised no alarm, and a tenfold overload was stated as 2 to 4.5 times.
- **Cause.** The alarm used only a region's sum, and edges do not know the demand of refused or limited viewers.
- **Fix.** The alarm also checks each edge, and calls its figure a lower bound. The figure itself is unchanged.
- **Cost.** None.
- **Test.** `TestOneOverloadedEdgeRaisesAnAlarmWithALowerBound`
