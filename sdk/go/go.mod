module splice

go 1.19
